"""Plays the patient's browser and the app's side of OAuth."""

import base64
import hashlib
import html
import http.client
import json
import re
import secrets
from typing import Any, NamedTuple
from urllib.parse import parse_qs, urlencode, urljoin, urlsplit

APP = "sleep-app"
SCOPE = "patient/Observation.rs"
CALLBACK = "http://127.0.0.1/callback"


class Reply(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: str

    def json(self) -> Any:
        return json.loads(self.body)


def call(
    method: str, url: str, form: dict[str, str] | None = None, token: str = "", cookies: str = ""
) -> Reply:
    parts = urlsplit(url)
    headers = {"Content-Type": "application/x-www-form-urlencoded"} if form else {}
    if token:
        headers |= {"Authorization": f"Bearer {token}", "Accept": "application/json"}
    if cookies:
        headers["Cookie"] = cookies
    connection = http.client.HTTPConnection(parts.netloc, timeout=60)
    try:
        connection.request(method, f"{parts.path}?{parts.query}", urlencode(form or {}), headers)
        response = connection.getresponse()
        return Reply(response.status, response.headers, response.read().decode())
    finally:
        connection.close()


class Browser:
    """Follows redirects until one leads back to the app."""

    def __init__(self, url: str) -> None:
        self._cookies: dict[str, str] = {}
        self._visit("GET", url, None)

    def find(self, pattern: str) -> str:
        match = re.search(pattern, self.page.body)
        if not match:
            raise RuntimeError(
                f"Keycloak answered {self.page.status} with an unexpected page:\n{self.page.body}"
            )
        return html.unescape(match[1])

    def submit(self, **form: str) -> None:
        self._visit("POST", urljoin(self.url, self.find('action="([^"]+)')), form)

    def _visit(self, method: str, url: str, form: dict[str, str] | None) -> None:
        self.page = call(method, url, form, cookies="; ".join(self._cookies.values()))
        for cookie in self.page.headers.get_all("Set-Cookie", []):
            self._cookies[cookie.split("=")[0]] = cookie.split(";")[0]
        self.url = self.page.headers.get("Location", url)
        if self.page.status == 302 and not self.url.startswith(CALLBACK):
            self._visit("GET", self.url, None)


def consent(issuer: str, user: str) -> Any:
    """Logs in, agrees on the consent screen, and returns the app's tokens."""
    verifier = secrets.token_urlsafe(32)
    challenge = (
        base64.urlsafe_b64encode(hashlib.sha256(verifier.encode()).digest()).decode().rstrip("=")
    )
    app = {"client_id": APP, "redirect_uri": CALLBACK}
    query = app | {
        "response_type": "code",
        "scope": SCOPE,
        "code_challenge": challenge,
        "code_challenge_method": "S256",
    }
    browser = Browser(f"{issuer}/protocol/openid-connect/auth?{urlencode(query)}")
    browser.submit(username=user, password=user)
    browser.submit(code=browser.find('name="code" value="([^"]+)'), accept="Yes")
    code = parse_qs(urlsplit(browser.url).query)["code"][0]
    return token_request(
        issuer, **app, grant_type="authorization_code", code=code, code_verifier=verifier
    ).json()


def withdraw(issuer: str, user: str) -> Reply:
    """Makes the call behind the account console's button 'Remove access'."""
    own = token_request(
        issuer, client_id="portal", grant_type="password", username=user, password=user
    ).json()
    return call("DELETE", f"{issuer}/account/applications/{APP}/consent", token=own["access_token"])


def token_request(issuer: str, **form: str) -> Reply:
    return call("POST", f"{issuer}/protocol/openid-connect/token", form)
