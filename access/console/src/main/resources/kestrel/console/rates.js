// Turns two states' totals into rates and percentiles.

export const sum = values => values.reduce((total, value) => total + (value ?? 0), 0);

/** Nothing known is not a rate of zero. */
const sumOfKnown = values => values.every(value => value == null) ? null : sum(values);

/** A process that has restarted counts from zero again. */
function rise(process, before, read) {
  const old = before.processes.find(other => other.name === process.name);
  if (read(process) == null || old?.uptime_ms == null) return null;
  return read(process) - (old.uptime_ms <= process.uptime_ms ? read(old) ?? 0 : 0);
}

/** Interpolates within a bucket. Beyond the last bound, it gives that bound. */
export function percentile(buckets, share) {
  let rank = share * sum(buckets.map(bucket => bucket.count));
  let lower = 0;
  if (rank === 0) return null;
  for (const {count, up_to_us: upper = lower} of buckets) {
    if (rank <= count) return lower + (upper - lower) * rank / count;
    rank -= count;
    lower = upper;
  }
  return lower;
}

/** Null if the two states cannot be compared. */
export function ratesBetween(before, now) {
  const seconds = (now.asked_ms - before.asked_ms) / 1000;
  if (seconds <= 0) return null;
  const ofService = (service, old, field) =>
    service[field] == null || old?.[field] == null ? null : Math.max(0, service[field] - old[field]) / seconds;
  const ofShards = field => now.shards.map((shard, i) => ofService(shard, before.shards[i], field));
  const ofProcess = (process, read) => {
    const risen = rise(process, before, read);
    return risen == null ? null : risen / seconds;
  };
  const gateways = now.processes.filter(process => process.latency?.length);
  const buckets = (gateways[0]?.latency ?? []).map((bucket, i) => ({
    ...bucket,
    count: sum(gateways.map(gateway => rise(gateway, before, process => process.latency[i]?.count))),
  }));
  const sentBy = new Map(gateways.map(gateway => [gateway.name, ofProcess(gateway, process => process.requests)]));
  const shards = ofShards('requests');
  return {
    sentBy,
    shards,
    sent: sumOfKnown([...sentBy.values()]),
    matched: sumOfKnown(shards),
    trades: sumOfKnown(ofShards('trades')),
    settled: ofService(now.settlement, before.settlement, 'trades'),
    refused: sumOfKnown(now.processes.filter(each => each.role === 'funds').map(each => ofProcess(each, process => process.refused))),
    p50: percentile(buckets, 0.5),
    p99: percentile(buckets, 0.99),
  };
}
