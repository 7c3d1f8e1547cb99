// The script of the document that ends an OpenID Connect sign-in. It moves the token to the tab's storage and opens the page.

import { setToken } from "./api.js";
import { takeReturnHash } from "./signin.js";

setToken(document.querySelector("meta[name=token]").content);
location.replace(`/${takeReturnHash()}`);
