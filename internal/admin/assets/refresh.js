// Keeps the page current, and says so whenever it is not.
const refreshIntervalMs = 2000;
const timeoutMs = 5000;
const maxAgeMs = 6000;
const checkIntervalMs = 500;

// requestedAt is when the displayed content was requested. It is wall-clock time,
// because the monotonic clock stops while the computer sleeps.
let requestedAt = Date.now() - performance.now();
let currentTitle = document.title;
let hasFailed = false;
let isRefreshing = false;

// Changes only what differs, which preserves a selection and the scroll positions.
function updateNode(current, next) {
  if (current.nodeName !== next.nodeName) {
    current.replaceWith(next);
  } else if (current.nodeType !== Node.ELEMENT_NODE) {
    if (current.data !== next.data) current.data = next.data;
  } else if (!current.isEqualNode(next)) {
    for (const name of current.getAttributeNames()) {
      if (!next.hasAttribute(name)) current.removeAttribute(name);
    }
    for (const { name, value } of next.attributes) current.setAttribute(name, value);
    const currentChildren = [...current.childNodes];
    const nextChildren = [...next.childNodes];
    nextChildren.forEach((child, index) => {
      if (index < currentChildren.length) updateNode(currentChildren[index], child);
      else current.append(child);
    });
    for (const child of currentChildren.slice(nextChildren.length)) child.remove();
  }
}

function showFreshness() {
  const notice = document.getElementById("offline");
  const time = document.querySelector("time").textContent;
  const { node } = document.querySelector("main").dataset;
  const text = hasFailed
    ? `${node} does not answer, so this page is out of date: it shows ${time}. Open another node's page, or wait.`
    : `This page is out of date: it shows ${time}. Waiting for ${node}.`;
  notice.hidden = !hasFailed && Math.abs(Date.now() - requestedAt) <= maxAgeMs;
  if (notice.textContent !== text) notice.textContent = text;
  // A browser may suspend a hidden page at any moment, so its title has the time.
  const title = document.hidden ? `At ${new Date(requestedAt).toLocaleTimeString()}: ${currentTitle}` : currentTitle;
  document.title = notice.hidden ? title : `${hasFailed ? "No answer" : "Out of date"} · Plenum`;
}

async function refreshPage() {
  if (isRefreshing) return;
  isRefreshing = true;
  const startedAt = Date.now();
  try {
    const response = await fetch(location.pathname, { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) });
    if (!response.ok) throw new Error(response.statusText);
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const content = page.querySelector("main[data-node]");
    if (!content) throw new Error("the response is not a status page");
    updateNode(document.querySelector("main"), content);
    [requestedAt, currentTitle, hasFailed] = [startedAt, page.title, false];
  } catch {
    hasFailed = true;
  }
  isRefreshing = false;
  showFreshness();
}

// Timers are slow or stopped in a background tab, so its return must not wait for them.
function resumePage() {
  showFreshness();
  if (!document.hidden) refreshPage();
}

document.getElementById("static").remove();
document.addEventListener("visibilitychange", resumePage);
document.addEventListener("resume", resumePage);
setInterval(showFreshness, checkIntervalMs);
setInterval(refreshPage, refreshIntervalMs);
showFreshness();
