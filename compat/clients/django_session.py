"""Loads a session through a port and prints its user, or saves one: django_session.py PORT [KEY]"""

import sys

from django.conf import settings

cache = {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"redis://127.0.0.1:{sys.argv[1]}"}
settings.configure(SECRET_KEY="test", CACHES={"default": cache})

from django.contrib.sessions.backends.cache import SessionStore

if sys.argv[2:]:
    print(SessionStore(sys.argv[2]).get("user", "nobody"))
else:
    session = SessionStore()
    session["user"] = "ada"
    session.create()
    print(session.session_key)
