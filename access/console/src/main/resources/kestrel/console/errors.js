// What went wrong with a request, as a sentence for an operator. The API's own messages are for programmers.

const SENTENCES = {
  unknown_pair: 'No pair of that name is listed.',
  shard_recovering: 'A shard that this needs is not answering.',
  results_pending: 'Funds is waiting for a shard that is not answering.',
  not_ready: 'This gateway is out of touch with funds.',
  unknown: 'The venue did not answer in time.',
  ledger_unavailable: 'The ledger cannot be read now.',
  not_active: 'This starts once the upgrade is finalized.',
  overloaded: 'The venue is too busy to answer now.',
  rate_limited: 'This key is asking too often.',
  forbidden: 'This key may not see that.',
  bad_key: 'The key is unknown or revoked, or the secret is wrong.',
  internal: 'The gateway failed to answer. Its output says why.',
};

export function sentence(error) {
  if (!error.status) return 'This gateway does not answer.';
  if (Object.hasOwn(SENTENCES, error.code)) return SENTENCES[error.code];
  return error.code ? `The gateway could not answer: ${error.message}.` : `The answer, with status ${error.status}, was not the gateway's.`;
}
