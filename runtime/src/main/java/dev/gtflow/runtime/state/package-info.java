/**
 * A task's keyed state, as a cache of its runs. A store and its columns refer to each other, since
 * a state access reads the selected key's position from the store without a call. They use the
 * subpackages {@code format}, {@code table} and {@code memory}, and never the reverse.
 *
 * <p>The terms of these packages:
 *
 * <ul>
 *   <li>A key in memory has a <em>slot</em>: the index of its <em>row</em> of longs.
 *   <li>A <em>column</em> is one state for all keys. It lies in the rows, or in <em>cells</em>.
 *   <li>A <em>section</em> is the store's part of one checkpoint. The <em>tail</em> is the sections
 *       whose changes the runs lack.
 *   <li>A <em>flush</em> writes the <em>dirty</em> keys, which have changed since the last one, as
 *       a run. A key's <em>head</em> is its entry in a run with all its small state.
 *   <li>A <em>restore</em> reads the task's own log, and an <em>import</em> that of another task.
 *       Both <em>replay</em> a tail. A replay is <em>blind</em> if it does not read heads.
 * </ul>
 *
 * <p>Records use {@code KeyedStore}, {@code KeyPrefetcher} and the columns. Checkpoints use {@code
 * StateLog}, restores and imports {@code StateReplay}, queries {@code DurableReader}, and upgrades
 * {@code InPlaceMigration} and {@code BackgroundCheck}.
 */
package dev.gtflow.runtime.state;
