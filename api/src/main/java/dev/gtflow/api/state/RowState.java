package dev.gtflow.api.state;

/**
 * A fixed set of {@code long} fields for each key, named by an enum and initially 0. It is the
 * fastest kind of state: the fields are stored beside the key, and updates allocate nothing.
 */
public interface RowState<F extends Enum<F>> extends KeyedState {
  long get(F field);

  void set(F field, long value);

  /** Adds {@code amount} to a field and returns the sum, which wraps on overflow. */
  default long add(F field, long amount) {
    long sum = get(field) + amount;
    set(field, sum);
    return sum;
  }
}
