/**
 * Checks whether new code suits a task's stored state, and converts that state in a migration. No
 * record passes through this package.
 */
package dev.gtflow.runtime.evolution;
