"""The applications, by name."""

from lab.apps.application import Application
from lab.apps.gitea import Gitea
from lab.apps.mediawiki import MediaWiki
from lab.apps.mlflow import MLflow
from lab.apps.redmine import Redmine
from lab.apps.solr import Solr
from lab.apps.superset import Superset
from lab.apps.wordpress import WordPress

APPLICATIONS: dict[str, type[Application]] = {
    "mediawiki": MediaWiki,
    "gitea": Gitea,
    "solr": Solr,
    "superset": Superset,
    "wordpress": WordPress,
    "redmine": Redmine,
    "mlflow": MLflow,
}
