# On a slow uplink, `import` hung up on healthy servers and saved nothing

An independent check of the clients found it on real processes (`import_never_ends_on_slow_uplink.py`). The command of 0.4.0 loaded the same file.

**How it showed.** Behind a router that carries 500 kbit/s and queues 3 s of data, a write of 2.9 MB was broken off after 2 MB, again and again.
Two more cases were seen or read. With a round trip of 1.2 s a small write was sent three times. With a `patience` of 2 s or more, a write never left a silent server.

**Cause.** A write left its server after one second without a byte from it. The write's own body held each ping in the router's queue for longer than that, and the bytes that the server took counted for nothing.
`Link` called a ping off after 2 s, before a longer patience could run out.

**Fix.** `SilenceWatch` leaves a server only if it neither sends nor takes a byte, while another server answers a ping. That tells the server's silence from the client's own link, since a full uplink delays every ping alike.
The silence must last four times as long as that answer and the body's longest pause took. A ping now lasts for at least twice the link's patience.

Two deadlines had the same mistake. A write ended after 95 s however steadily it moved, and a server cut any request or reply after 60 s. At both ends, each 2 kB that moves now gives a second back.

| Other option | Why not |
|---|---|
| Count only the bytes that the kernel takes | It takes them in bursts that are seconds apart, and hides the last few hundred kilobytes. It also says nothing for a small write on a long round trip. |
| A small send buffer, so that progress shows sooner | It would slow every import over a long, fast link. |
| Interim replies from the server as a body arrives | A proxy that buffers the request hides them. |
| Drop the second for each 100 kB before the first look, now that progress counts | Tried. In the model, one lucky ping to another server before the body's first pause had ended made the write leave. |

**Tests.** `SlowLinkTest`, `LinkTest.aLinkWithLongPatienceStillFindsASilentServerDown` and `ClientDeadlineTest`.

**Cost.** Leaving a hung server takes up to a quarter of a second longer. A client can keep a request open by sending 2 kB a second, up to the size of its body. It is still charged for that memory, and still loses its connection first when the server is short of either.
