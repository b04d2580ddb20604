# Two sites, 60 ms apart

## The question

Written before any machine was borrowed. Two whole sites at 300,000 requests a second share one host's disk and cores, so there a standby's cost cannot be told from that of its neighbours.
Nor can that host delay packets, or cut one site's power.

**With the sites on separate machines, 60 ms apart there and back, at 300,000 a second on one partition and on two: how far behind is the standby, and what does it cost the live site?
When the live site loses power under load, does `standby losses` name what the clients were told and the new site lacks? How long do a switch, an upgrade and healing take?**

The smallest cluster that answers it has five machines of 8 cores for each site (three for funds, so that a member can be replaced on a fourth), one for the clients, and a small one for the witness.

## The method

The build was `5cbe327c`, with TLS, 2 million accounts, 400 pairs and 40 shards. Each host had its own archive. The witness was a SeaweedFS bucket, 30 ms from each site, and the clients were at the first site.
A small program outside the repository ran `bench`'s traffic and checker with both sites' gateways, read the lag ten times a second, and ran the real commands. Each figure is one run.
The machines are virtual, and their network is slow and uneven: with no standby, one partition gave 14.9 / 47.6 ms at the p50 / p99 (seed 28923232), and a later run with a standby had a median of 7.9.

## Following, and a planned switch

| | One partition | Two | Aim |
|---|---|---|---|
| Seeds | 821044432 | 185715973; the switch 713827885 | |
| Lag, p50 / p95 / p99 | 64 / 72 / 283 ms, of 403 samples | 73 / 95 / 340 ms, of 571 | 150 ms at the p99: **missed** |
| The live site's p99 with the standby well | Not kept | 33 and 24 ms | 1.1 times that without: **missed** |
| The same while the standby is cut off | Not kept | 21 ms for 9 s, and 17 for 1 s | |
| Catching up after a cut of 9 s | 3.8, 4.7 and 8.3 s | 3.9 s, with a live p99 of 57 ms | |
| Longest gap in a planned switch, with no refusal | 431 ms | 507 ms | 3 s: met |
| Checked | No violation while it ran, but ended before its closing checks | 33 and 14 million requests, with no wrong answer | |

The lag leaves out the samples between a staged cut and its detection. It is a round trip and a few milliseconds, except in stalls of 100 to 550 ms, which came several times a minute while orders went on. Their cause is not known.
Nor is it known how much of the live site's extra latency is Kestrel's, since the delay itself is made on the sending machines' cores.

## The live site loses power

The traffic ran until the power went, and four clients made one deposit after another. Unsynced writes were dropped. What the new site has was read from each pair's `pair_seq` there, which owes nothing to `standby losses`.

| | One partition (331742224) | Two (339479676) |
|---|---|---|
| The fault | Cut from everything, then no power | Cut from the standby, and no power 1 s later |
| From `promote --force` until every pair took a cancel (aim: 30 s) | 14.5 s | 23.1 s |
| Confirmed deposits; lost | 290; none | 164; none |
| Results that clients had and the new site has; of those, listed | 1,400,145; none | 1,381,653; none |
| Results that clients had and the new site lacks; of those, listed | None | 302,129; all |
| Fills that clients had and the new site lacks; of those, listed | None | 20,027; all |
| Acknowledged, with no result yet; of those, listed | 8,836; none | 1,245; all |
| Listed, and never told | One unconfirmed deposit | 1,550 requests, 80 trades and one unconfirmed deposit |

The second run is the check. In the first the clients' machine had fallen behind, and the standby had every result that they had read. That it also has the 8,836 was not shown: `history` gave no answer within 25 s across the delay.
The general checker cannot judge a record that ends in mid-flight. It found nothing until then, and then counted unanswered requests and the holes that they leave.
When the first site was started again, its gateways stopped, saying that the venue had moved. Why two partitions took 8 s longer was not found. That run's `promote` had by mistake been told to touch a heap of 14 GiB first.

## What went wrong

- **The first standby had no ledger from before `standby init`,** and its `audit` failed. `init` writes that to the new folder's `archive/`, which `pack` leaves out, and the manual did not say to move it. It does now, and with it copied the audits passed.
  `standby status` had called that standby ready all the same.
- Reading the ledger across the delay was slow, at about 2 MB a second, so the closing checks of the first switch ran out of time. The later ones ran with the delay lifted.
- One planned switch fell into a staged cut, and was rightly refused.

An upgrade, healing, a shard's rebuilding and a backup were not run on these machines, for want of time.
