/** Sources that read the sink of another job, and their holds on its records. */
package dev.gtflow.server.upstream;
