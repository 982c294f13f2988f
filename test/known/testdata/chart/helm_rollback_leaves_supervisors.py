#!/usr/bin/env python3
"""Two zones. After an upgrade of zone a as the manual says, `helm rollback --wait` must give every supervisor the old image. CONTROL=1: no zones."""
from kube import *
k = Kube(); k.install(2, supervisor=dict(drainTimeoutSeconds=5, **(dict(replicas=2) if CONTROL else dict(replicas=1, zones=['a', 'b']))), image={'tag': 'old'})
def helm(*a): say(a, subprocess.run([shutil.which('helm'), *a], env={'HOME': TMP, 'KUBECONFIG': TMP + '/kubeconfig'}, check=True, stdout=subprocess.PIPE, text=True).stdout[-170:])
zoned = not CONTROL and 'updateZone' in open('deploy/helm/sluice/values.yaml').read()
images = lambda: {p.name: p.spec['containers'][0]['image'] for p in k.ready('supervisor')}
helm('upgrade', 'sluice', 'deploy/helm/sluice', '-f', TMP + '/values.yaml', '--set', 'image.tag=new', *['--set', 'supervisor.updateZone=a'] * zoned, '--wait'); say(images()); assert 'sluice:new' in images().values()
helm('rollback', 'sluice', '--wait')
verdict(until(lambda: list(images().values()) == ['sluice:old'] * 2, 20), f'after the rollback: {images()}')
