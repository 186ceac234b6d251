"""What the page answers, to whom, and when the bucket does not."""

import asyncio
import html
import re
from contextlib import asynccontextmanager
from urllib.parse import urlencode, urlsplit

import aiohttp
import pytest

from bucketlog import JobDefinition, aio
from bucketlog.api.database import checkout_of
from bucketlog.errors import InvalidInput
from bucketlog.ui.server import VIEWS, serving
from bucketlog_lab.store import Fault

MARKUP = "<i>\"'&{{7}}\u202e"
LISTS = "health", "jobs", "job?id=a", "pipelines", "pipeline?prefix=a", "records", "record?key=a", "log", "leases"


class Page:
    def __init__(self, session, address):
        self.session, self.base = session, address.removesuffix("health")

    async def __call__(self, view, until="", code=200):
        """Its HTML, once that is read and has those words."""
        async with asyncio.timeout(60):
            while True:
                async with self.session.get(self.base + view) as response:
                    text = await response.text()
                assert response.status != 500, view
                if 'class="reading"' not in text and until in text and code in (None, response.status):
                    return text
                await asyncio.sleep(0.02)


def words_of(text):
    return " ".join(html.unescape(re.sub("<[^>]*>", " ", text)).split())


@pytest.fixture
async def db(url, tmp_path, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_AUTHOR", "ann" + MARKUP)
    await aio.init(url, tmp_path / "writer")
    async with aio.open(tmp_path / "writer", follow=False) as db:
        yield db


@pytest.fixture
def looking(db, url, tmp_path, store, monkeypatch):
    @asynccontextmanager
    async def looking(on_demand=False):
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", store.environ("viewer")["AWS_ACCESS_KEY_ID"])
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
        await aio.join(url, tmp_path / "viewer", on_demand=on_demand)
        store.reset_stats()  # joining tests conditional writes
        async with aio.open(tmp_path / "viewer", None, follow=False, timeout=2) as viewer:
            checkout_of(viewer).follow()
            async with serving(viewer, 0) as address, aiohttp.ClientSession() as session:
                yield Page(session, address)

    return looking


async def test_only_a_get_with_the_token_and_a_local_host_is_answered(db, looking):
    await db.put("secret", 1)
    async with looking() as page:
        place = urlsplit(page.base)
        root, address = f"http://{place.netloc}", page.base + "records"
        assert place.hostname == "127.0.0.1" and "secret" in await page("records")

        async def status(method, address, **headers):
            async with page.session.request(method, address, headers=headers) as response:
                assert "default-src 'none'" in response.headers["Content-Security-Policy"]
                assert response.status == 200 or not re.search(f"secret|{place.path[1:-1]}", await response.text())
                return response.status

        for path in "/", "/wrong/records", "/é/records", f"{place.path[:-2]}/records":
            assert await status("GET", root + path) == 403
        for host in "example.test", f"example.test:{place.port}", "localhost.example.test", "":
            assert await status("GET", address, Host=host) == 403
        assert await status("GET", address, Host="localhost:1") == 200
        assert await status("POST", address) == 405
        assert await status("GET", page.base + "nothing") == 404
        with pytest.raises(InvalidInput, match="--port"):
            async with serving(db, place.port):
                pass


async def test_bad_parameters_are_explained(looking):
    async with looking() as page:
        bad = "job pipeline record commit commit?n=9 jobs?state=x jobs?window=x jobs?skip=-1 records?where=x log?last=é"
        for view in bad.split():
            assert 'class="none"' not in await page(view, until="could not be read", code=400)


@pytest.mark.parametrize("on_demand", [False, True])
async def test_every_link_works_keeps_text_as_text_states_its_commit_and_writes_nothing(db, looking, store, on_demand):
    def fail(_):
        raise ValueError(MARKUP)

    await db.commit(put={f"{MARKUP}/{MARKUP}": {MARKUP: MARKUP}}, message=MARKUP)
    await db.patch(f"{MARKUP}/{MARKUP}", {"b": 1})
    await db.jobs.submit(MARKUP, f"{MARKUP}/a", MARKUP)
    await db.jobs.submit("other", f"{MARKUP}/b", queue=MARKUP, after=[f"{MARKUP}/a"], when="ended")
    await db.queues.pause(MARKUP)
    await db.work({MARKUP: JobDefinition(function=fail, share_output=True)}, max_jobs=1)
    await db.snapshot()
    async with db.lease(MARKUP), looking(on_demand) as page:
        unseen, seen = {"health", "log?system=1"}, set()
        while unseen:
            seen.add(view := unseen.pop())
            text = await page(view)
            assert "<i>" not in text and "\u202e" not in text and 'class="unread"' not in text, view
            assert f"commit {db.position.commit}, confirmed" in text
            links = (html.unescape(link) for link in re.findall(r'<a [^>]*href="([^"#]*)', text))
            unseen |= {link for link in links if link.count("=") < 2} - seen
        assert {view.partition("?")[0] for view in seen} == VIEWS.keys()
        assert MARKUP[:-1] + "\\u202e" in words_of(await page("job?" + urlencode({"id": f"{MARKUP}/a"})))
        assert store.stats("viewer").requests("GET") and not any(map(store.stats("viewer").requests, ["PUT", "DELETE"]))


async def test_an_outage_is_never_an_empty_list(looking, store):
    async with looking() as page:
        for view in LISTS:
            assert 'class="none"' in await page(view), view
        store.set_faults([Fault("outage")])
        for view in LISTS:
            await page(view, until="The bucket is unreachable")
            text = await page(view, until='class="unread"')
            assert 'class="none"' not in text and "Nothing is wrong" not in text, view
        store.clear_faults()
        await page("health", until="Nothing is wrong")


async def test_records_that_cannot_be_fetched_are_not_shown_as_absent(db, looking, store, url):
    await db.put("a", "the value")
    await db.snapshot()
    async with looking(on_demand=True) as page:
        store.set_faults([Fault("internal", "GET", f"{url}/lineages/", client="viewer")])
        for text in await asyncio.gather(*(page(view, code=503) for view in ("records", "record?key=a"))):
            assert "could not be read" in text and 'class="none"' not in text
        store.clear_faults()
        await page("records", until="the value")


async def test_records_are_filtered_and_paged_and_a_rewind_breaks_the_differences(db, looking):
    first = await db.commit(put={f"t/{number:03}": {"n": number, "a": "x"} for number in range(120)})
    await db.patch("t/007", {"a": "y"})
    await db.rewind(first.commit)
    await db.patch("t/007", {"a": "z"})
    async with looking() as page:
        text = await page("records?" + urlencode({"prefix": "t/", "where": "n>=60 && a=x"}))
        rest = await page(html.unescape(re.search('href="([^"]*)">Next page', text)[1]))
        assert re.findall(r">t/(\d+)<", text + rest) == [f"{number:03}" for number in range(60, 120)]
        assert re.findall(r">t/(\d+)<", await page("records?sort=-a,-n"))[:3] == ["007", "119", "118"]
        changed = re.findall(r'class="(?:added|removed)">([^<]*)', await page("record?key=t/007"))
        assert list(map(words_of, changed)) == ['- "a": "x"', '+ "a": "y"']


async def test_the_log_is_paged_with_no_gap_or_repeat(db, looking):
    await asyncio.gather(*(db.put(f"k{number}", 1) for number in range(60)))
    async with looking() as page:
        text = await page("log")
        rest = await page(html.unescape(re.search('href="([^"]*)">Older', text)[1]))
        assert list(map(int, re.findall(r"commit\?n=(\d+)", text + rest))) == list(range(60, 0, -1))


async def test_the_critical_path_follows_what_ended_last(db, looking):
    for id, after in {"base": [], "p/1": ["base"], "p/2": ["base"], "p/3": ["p/1", "p/2"]}.items():
        await db.jobs.submit("slow" if id == "p/2" else "quick", id, after=after)
    await db.work({"quick": lambda _: None}, max_jobs=2)
    async with looking() as page:
        path = re.search(r'<p id="critical">.*?</p>', await page("pipeline?prefix=p/"))[0]
        assert words_of(path) == "Critical path base → p/2 → p/3"


async def test_records_that_the_log_has_lost_stop_being_shown(db, looking, store, url):
    await db.put("a", 1)
    earlier = store.read(f"{url}/head")
    await db.put("b", "the lost value")
    await db.close()
    async with looking() as page:
        await page("records", until="the lost value")
        store.write(f"{url}/head", earlier)
        await page("records", until="This checkout has diverged", code=None)
        text = await page("records", until="could not be read")
        assert "the lost value" not in text and 'class="none"' not in text


async def test_a_result_leads_to_its_job_and_a_replaced_job_to_the_newer_one(db, looking):
    for id in "old", "new":
        await db.jobs.submit("test", id, group="pr-7", supersede=True)
    await db.work({"test": lambda _: {"put": {"a": 1}}}, max_jobs=1)
    async with looking() as page:
        for view in "log", f"commit?n={(await db.get('a')).version}", "job?id=old":
            assert 'href="job?id=new"' in await page(view), view
