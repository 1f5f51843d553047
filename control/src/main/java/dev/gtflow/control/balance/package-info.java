/** Evens the measured load of the nodes. Its classes do no I/O, and get the time as an argument. */
package dev.gtflow.control.balance;
