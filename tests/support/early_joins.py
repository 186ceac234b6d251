"""A join that lists a store's traits before they exist."""

import json
from concurrent.futures import ThreadPoolExecutor

from support.waiting import until

import bucketlog
from bucketlog_lab.store import Fault


def traits_of_an_early_join(store, url, folder, failure):
    """A read of `head` then meets that fault, and the first read of the traits a false 404. Gives what it notes."""
    bucketlog.init(url, folder / "first")
    store.set_faults([Fault("slow_down", "GET", f"{url}/head")])
    store.reset_stats()
    with ThreadPoolExecutor() as pool:
        joining = pool.submit(bucketlog.join, url, folder / "early", timeout=120)
        until(lambda: {200, 503} <= {row.status for row in store.stats().rows})  # the listing, and `head`
        store.write(f"{url}/traits", b'{"sse": "AES256"}')
        store.set_faults(
            [Fault(failure, "GET", f"{url}/head", count=1), Fault("missing", "GET", f"{url}/traits", count=1)]
        )
        joining.result()
    return json.loads((folder / "early/.bucketlog/traits").read_text())[1]
