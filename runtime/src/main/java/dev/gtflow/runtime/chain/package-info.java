/**
 * The fused stages of one task, without its network, log and thread, so that the testkit runs them
 * too. {@link dev.gtflow.runtime.chain.OperatorChain} is the entry point. A record passes from a
 * {@code ChainInput} through a {@code StageInput} for each stage to a {@code RecordWriter}.
 */
package dev.gtflow.runtime.chain;
