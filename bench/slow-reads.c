/*
 * Delays each positional read of a process, as a slow disk with unlimited parallelism would.
 *
 *   cc -O2 -shared -fPIC -o slow-reads.so bench/slow-reads.c
 *   LD_PRELOAD=$PWD/slow-reads.so READ_DELAY_MICROS=2000-10000 gtflow bench --preset routine
 */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static long min_micros, max_micros;

__attribute__((constructor)) static void read_delay_range(void) {
  const char *range = getenv("READ_DELAY_MICROS");
  if (range == NULL || sscanf(range, "%ld-%ld", &min_micros, &max_micros) != 2 || min_micros > max_micros) {
    fputs("READ_DELAY_MICROS must be MIN-MAX, such as 2000-10000\n", stderr);
    exit(2);
  }
}

ssize_t pread64(int file, void *buffer, size_t byte_count, off64_t offset) {
  usleep(min_micros + random() % (max_micros - min_micros + 1));
  return syscall(SYS_pread64, file, buffer, byte_count, offset);
}
