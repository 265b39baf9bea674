// Replaces the page's content with a fresh copy, and says so when there is none.
const refreshIntervalMs = 2000;
const timeoutMs = 5000;

async function refreshPage() {
  const notice = document.getElementById("offline");
  try {
    const response = await fetch(location.pathname, { signal: AbortSignal.timeout(timeoutMs) });
    if (!response.ok) throw new Error(response.statusText);
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    document.title = page.title;
    notice.hidden = true;
    // A replacement would clear the selection while the operator copies a command.
    if (getSelection().isCollapsed) {
      const { scrollLeft } = document.getElementById("nodes");
      document.querySelector("main").replaceWith(page.querySelector("main"));
      document.getElementById("nodes").scrollLeft = scrollLeft;
    }
  } catch {
    document.title = "No answer · Plenum";
    notice.hidden = false;
  }
  setTimeout(refreshPage, refreshIntervalMs);
}

setTimeout(refreshPage, refreshIntervalMs);
