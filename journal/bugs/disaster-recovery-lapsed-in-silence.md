# Disaster recovery lapsed in silence

**Found by** a model tester, on real processes, with SeaweedFS and Prometheus.

| How it showed | Cause | Fix |
|---|---|---|
| An old site that became the standby archived to its own disk, and no longer to its bucket | `standby init` set `credentials/archive.toml` aside with the rest | The standby takes that bucket, under a prefix beside the old one, whose entries may differ after a forced promotion. If it cannot, the command fails. It always says where the archive is |
| A promoted standby could not be restored for ten minutes, while its metric told of a backup seconds old | The first backup waited a whole interval, and the age counted from when one was first wanted | A standby takes one as it starts, and a real venue at its first look. With none, the age counts from the epoch, so the alert fires |
| With both sites in one Prometheus, the live site lost its gateways and nothing paged | Both had the same labels, so the standby's processes counted for the live site's | The label `site`, which also tells a restored venue or a drill from its original. Rules judge each site by itself |
| A planned switch paged for a sound witness | The superseded site stops reading the witness, and reported that as trouble | It reports nothing of the pair. `kestrel_site_live` keeps the pages about trading from it, and from a standby |

Each site says whether it is live. Taking the highest site number for the live one would also silence a lost site, but a restored venue counts from zero again, and would have been silenced by its predecessor.

**Test.** `StandbyFolderTest.anOldSiteKeepsItsBucketUnderANewPrefixAlsoAfterARunThatFailed`, `SiteStatusTest`, `alerts-test.yml`, and `StandbyTest`, which waits for a new standby's backup.
