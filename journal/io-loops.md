# Sockets on several loops

**Problem.** One loop ran all sockets, TLS and framing of a node. With TLS it was 95 to 99% busy at 13 million events/s, while 15 of the node's 20 cores were idle.
