package dev.gtflow.api;

/**
 * The outputs of {@link KeyedFlow#deduplicateWithin}. Each record goes to exactly one.
 *
 * @param unique the first record with each time and identifier
 * @param duplicates the later ones
 * @param tooOld the records before their key's horizon, which may or may not be duplicates
 */
public record Deduplicated<K, T, O extends Unordered, D extends AtLeastOnce>(
    KeyedFlow<K, T, O, D> unique, Flow<T, O, D> duplicates, Flow<T, O, D> tooOld) {}
