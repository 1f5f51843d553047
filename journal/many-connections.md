# Thousands of TLS connections

Three servers shared three cores of an 8-core AMD EPYC virtual machine with JDK 17, and the gateways had the other five. Each
figure is one run.

## All servers restart

The fleet job ran at 60,000 events/s from 3,000 Java gateways, each with a connection to every server. Before these changes,
nothing was acknowledged in the 80 s after the restart (on a busier machine). Two causes were in the transport:

- Netty's epoll listener accepts one connection in each poll, and the main loop ran every handshake as it came. Nodes therefore
  waited behind thousands of clients, and no controller formed.
- The JDK's handshakes are slowest exactly when the JVM is cold.

| Version | Time until no gateway is stalled |
|---|---|
| 128 accepts in each poll; client handshakes in slices, newest first; nodes first, by their server name; backoff | 64 s |
| The same with BoringSSL | 41 s, 42 s |
| **The same without `early-compilation.options`** | **25 s**; over HTTPS 18 s instead of 43 s |
| The same with compiler threads at nice 8 | 19 s |
| With those options: less frequent compiler notifications; compiler threads at nice 8; C1 only | 27 s; over 48 s; 13 s |

Handshakes stay on the main loop. With one core for each server, a thread of their own would add no capacity, and slices
bound the delay of nodes without it. A separate thread was not measured.

Cryptography as the remaining cost was a wrong guess. In a profile of the 42 s run, the compilers took 60% of a server's CPU, and
BoringSSL 4%. A fifth of the main loop went to matching method names against the patterns of `early-compilation.options`, which
HotSpot repeats at each counter overflow while a method waits for the compiler. `gtflow node` now applies that file only with more than
four cores, instead of two. That delays a small machine's [final speed](main-loop.md#compiler-thresholds), also where a node has its three
or four cores to itself, which was not measured. A lower priority for the compilers was not kept, because its effect on a takeover at
the peak load is unknown.

With 10,000 gateways and those options, recovery took 77 s; the servers did not keep up before the restart either. Without them it took 51 s,
which still breaks the promise of 30 s on this hardware. Output was exact.
What remains is a cold JVM's start and compilation, and three handshakes for each gateway.

## Slow uploads

Netty's `SslHandler` kept its 256 KiB read buffer for each partial record. `TlsRecordFramer` now copies that record. With 2,400 gateways at
16 kbit/s and heaps of 512 MiB, other producers kept an acknowledgment p99 under 0.6 s.

## Silent connections

Closing every connection that is silent for 4 s would make all clients of a paused server reconnect at once, so a probe must first show
that a new connection works. The first version probed after 2 to 3 s. Nearly all of the 2,400 slow gateways then opened a second
connection, and so did a tenth of an overloaded server's clients. Now the time is 3 to 4 s and grows with recent response times, and
at most 73 probes were seen open.

BoringSSL reports a corrupt record only by failing the next write, and Netty drops that failure for a void promise. Writes therefore have
real promises, and bytes that yield no plaintext do not count as an answer, so the ping causes that write.

## The cost of TLS at the peak load

Two pairs of `gtflow bench --warmup 30 --duration 25` gave 22% and 0% fewer events per CPU-second with TLS, the second under a
profiler, so they decide nothing. In that profile TLS took 8% of the cluster's CPU: 3 points for the cipher, 2.4 for BoringSSL's two
copies, and the rest in Netty, which allocates a buffer for each record. Decrypting a whole read with one call could save the last part.
