// Fetches this address again and again, and swaps in the parts that have changed.
const token = location.pathname.split("/")[1];
localStorage.setItem("token", token);
const lost = document.getElementById("lost");
let heardAt = new Date();
let isPressed = false;
addEventListener("pointerdown", () => (isPressed = true));
for (const end of ["pointerup", "pointercancel", "contextmenu"]) addEventListener(end, () => (isPressed = false));

function swap(page) {
  document.title = page.title;
  const selection = getSelection();
  // A click or a selection would be lost. The stamp then waits too, since it must name the commit that is shown.
  const isHeld = isPressed || (!selection.isCollapsed && selection.anchorNode.parentElement.closest("[data-live]"));
  if (isHeld && page.querySelector("#stamp.current")) {
    document.getElementById("stamp").dataset.held = "";
    return;
  }
  for (const part of document.querySelectorAll("[data-live]")) {
    const fresh = page.getElementById(part.id);
    if (part.isEqualNode(fresh)) continue;
    const focused = part.contains(document.activeElement) && document.activeElement.getAttribute("href");
    part.replaceWith(fresh);
    if (focused) fresh.querySelector(`a[href="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
  }
}

async function refresh() {
  let trouble = "The command is not answering";
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(10_000) });
    if (response.status === 403) {
      if (localStorage.getItem("token") !== token) location.reload();
      trouble = "The command was started again: open the address that it printed";
    }
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    if (page.getElementById("stamp")) {
      swap(page);
      [heardAt, trouble] = [new Date(), ""];
    }
  } catch {}
  lost.textContent = `This page has stood still since ${heardAt.toLocaleTimeString()}, and may be wrong. ${trouble}.`;
  lost.hidden = !trouble;
  document.body.classList.toggle("lost", !!trouble);
}

(async () => {
  for (;;) {
    await new Promise((resolve) => {
      setTimeout(resolve, document.querySelector(".reading") ? 300 : 2000);
      document.onvisibilitychange = resolve;
    });
    if (!document.hidden) await refresh();
  }
})();
