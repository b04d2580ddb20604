// The key goes only into a header of requests to this gateway. There is no cookie that another site could ride on.
const STORED = 'kestrel-key';
const PATIENCE_MILLIS = 12_000;

// All tabs share a count of sign-outs, and each notes it with its key. A message would miss a tab that the browser has unloaded.
const SIGN_OUTS = 'kestrel-sign-outs';
const signOuts = () => Number(localStorage.getItem(SIGN_OUTS));

export const hasKey = () => sessionStorage.getItem(STORED) !== null;
export const forgetKey = () => [STORED, SIGN_OUTS].forEach(name => sessionStorage.removeItem(name));

export function keepKey(key) {
  sessionStorage.setItem(SIGN_OUTS, signOuts());
  sessionStorage.setItem(STORED, key);
}

export const signOutOtherTabs = () => localStorage.setItem(SIGN_OUTS, signOuts() + 1);
export const isSignedOutElsewhere = () => hasKey() && Number(sessionStorage.getItem(SIGN_OUTS)) !== signOuts();

/** Ids have 63 bits, which is more than a number holds. */
const keepLongIds = (name, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) ? context?.source ?? `about ${value}` : value;

/** Throws an error with the HTTP `status` and the API's `code`, which are absent if the gateway did not answer. */
export async function get(path, query = {}, patienceMillis = PATIENCE_MILLIS) {
  const key = sessionStorage.getItem(STORED);
  if (!/^[!-~]+$/.test(key)) throw Object.assign(new Error('A key has no spaces or accents.'), {status: 401});
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    headers: {Authorization: `Bearer ${key}`},
    signal: AbortSignal.timeout(patienceMillis),
  });
  const text = await response.text();
  let body;
  try {
    body = JSON.parse(text, keepLongIds);
  } catch {
    throw Object.assign(new Error('not JSON'), {status: response.status});
  }
  if (!response.ok) throw Object.assign(new Error(body.message), {status: response.status, code: body.error});
  return body;
}

/** Runs a task about once a second, never two at once. In a hidden tab, the browser may make that once a minute. */
export async function everySecond(task) {
  for (;;) {
    const pause = new Promise(resolve => setTimeout(resolve, 1000));
    if (hasKey()) await task().catch(reportError);
    await pause;
  }
}
