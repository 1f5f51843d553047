/** The stored description of a store's runs. */
package dev.gtflow.runtime.run.manifest;
