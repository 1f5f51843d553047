# A combining overlay for small frames

## Problem

On 400 one-core servers with default settings, the fleet job never became current. A task's thread took 0.5% of its core, and the main loop, the kernel and the
hypervisor took 80%. Each checkpoint cost 512 packets. A control without gtflow, in which each machine only exchanged messages with 256 peers twice a second, kept the
median machine 37% busy, against 5% with 4 peers. That is about 170 µs for each packet sent or received.
