/**
 * Generated jobs, their input and their reference models. They use only the public job API, so they
 * judge any implementation of the runtime unchanged.
 */
package dev.gtflow.simulation.jobs;
