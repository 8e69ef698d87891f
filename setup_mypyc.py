from setuptools import setup
from mypyc.build import mypycify
M="""wire/channel wire/body wire/env wire/segment wire/reuse
broker/blob broker/connection broker/server broker/node broker/replica broker/head broker/tail broker/holding broker/flow broker/inlet broker/outlet broker/progress broker/sessions broker/subscription broker/folding broker/context
client/session client/port client/outflow client/inflow client/direct client/finisher plan/packing plan/pieces""".split()
from setuptools._distutils import ccompiler as cc
from concurrent.futures import ThreadPoolExecutor as T
C=cc.CCompiler; o=C.compile
C.compile=lambda s,src,**k: sum(T(16).map(lambda x:o(s,[x],**k),src),[])
setup(ext_modules=mypycify([f"src/gridlink/{m}.py" for m in M],opt_level="2",strip_asserts=False,debug_level="0",multi_file=True,group_name="_hot"))
