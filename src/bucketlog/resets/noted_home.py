"""A copy among the records of the store's home, made when its endpoints change: followers seldom read the index."""

from msgspec import json

from bucketlog.checkout import Checkout
from bucketlog.places.whereabouts import recall_whereabouts
from bucketlog.protocol.places import HOME_KEY, Home
from bucketlog.protocol.records import Writes


def noting(home: Home) -> Writes:
    return Writes([HOME_KEY], [json.encode(home)])


def remembered_home(checkout: Checkout) -> Home | None:
    """What stands in for the home that a lost `head` named."""
    known, entry = recall_whereabouts(checkout.folder), checkout.local.view().get(HOME_KEY)
    home, noted = known and known.home_for(checkout.bucket), entry and json.decode(entry[0], type=Home)
    return home.listing(noted.endpoints) if home and noted and noted.id == home.id else home or None
