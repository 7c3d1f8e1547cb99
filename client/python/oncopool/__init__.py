"""Client of the oncopool HTTP API, with failover between coordinators. It needs only the standard library."""

from .client import Client, ProblemError, UnavailableError
from .types import Answer, Biomarker, Coverage, FollowUp, Profile, TherapyRow

__all__ = ["Answer", "Biomarker", "Client", "Coverage", "FollowUp", "ProblemError", "Profile", "TherapyRow", "UnavailableError"]
